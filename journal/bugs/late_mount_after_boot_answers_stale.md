# A disk that was mounted late after a boot showed a deleted row

It shares [an account](swapped_directory_answers_stale.md) with two other finds of the same cause.
