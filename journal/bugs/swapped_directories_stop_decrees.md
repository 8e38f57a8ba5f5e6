# Swapped directories stopped decrees

It shares [an account](swapped_directory_answers_stale.md) with two other finds of the same cause.
