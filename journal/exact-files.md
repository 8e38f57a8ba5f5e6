# Files with the rows' exact bytes

Independent tests, run by models, showed that `meshrow template` could write a file that did not match the rows, and report success. Two of the fixes had a choice to make. The other options were weighed by reading, and not built.

## Cells that have no text

MiniJinja spells NULL as `None`, and bytes that are not UTF-8 with U+FFFD. It does so inside filters and `~`, where the formatter cannot see it.

| Option | Why not |
|---|---|
| Wrap every filter | `~` has no hook |
| Give out an object that fails when it is spelt | `== none` would become false, with no error |
| Refuse output with `None` or U+FFFD in it | Real text has those too, and `upper` hides the first |
| **Render with real values, and then with masks** | Chosen |

The file always comes from real values. If the template has read such a cell, it runs again with masks that are spelt the same. If one was spelt, it runs a third time with another spelling. A line that differs between those two, and is in the real text, is an error. So a use that prints nothing passes, such as `it.note | lower == "a"`.

A mask equals no constant, so at first `== none` took another branch with masks. That hid a NULL on the same line, or refused a template that printed the word itself. The masked runs now use a copy of the template that says `is none`. Any other comparison can still hide a NULL that the same line spells. So if masks change the text, each column is also masked by itself, and `sort` orders by the real cells. What remains is a line that both compares and spells one column.

`int` and `float` make 0 of a NULL, with no spelling. For the other mask they give the other kind of 0, which compares the same and prints otherwise.

It costs up to two more renderings, and two for each such column if masks change the text.

## A change of order alone

A subscription tells of cells that change, and a sort key need not be selected.

| Option | Why not |
|---|---|
| Render at each boundary | They come every 5 s, with or without a change |
| Follow the change feed | It needs the query's tables, through its views |
| Select the sort keys too | That changes `DISTINCT`, and misses a view's own order |
| Add each row's place as a column | Built first. In a subquery, SQLite renames columns and converts numbers |
| **The query as it is, and a companion with each row's place** | Chosen |

The companion is only a signal, and `--once` has none. If a text has U+FFFD, the companion also gives the texts' real bytes, from the same moment. A stream takes 64 queries and 256 KiB, so past half of either some companions are in another, which begins a moment earlier. An order that changes in that moment, and back at once, can then be missed until the next change.

The price is that each result is sent twice, and that no companion is incremental. The node runs it again after each change of its tables, where before it did so only when the result had changed.

So a change now runs the query twice: once to notice it, and once to render. These are from the form that was built first, and the companion was not measured. They are the median milliseconds from a write to the new file, in two alternating runs of seven writes. The machine was busy, and the new command was a development build, so they give only the size of the cost.

| Rows | 0.6.0 | Now |
|---|---|---|
| 1,000 | 12, 14 | 14, 22 |
| 100,000 | 438, 627 | 903, 1,370 |

With each row's place known, the command could apply the changes to its last result, and save the second run. That has not been tried.
