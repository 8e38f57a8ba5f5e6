# Files with the rows' exact bytes

Independent tests, run by models, showed that `meshrow template` could write a file that did not match the rows, and report success. Two of the fixes had a choice to make. The other options were weighed by reading, and not built.

## Cells that have no text

MiniJinja spells NULL as `None`, and bytes that are not UTF-8 with U+FFFD. It does so inside filters and `~`, where the formatter cannot see it.

| Option | Why not |
|---|---|
| Give out an object that fails when it is spelt | It equals no constant, so `== none` would become false, with no error |
| Refuse output with `None` or U+FFFD in it | Real text has those too, and `upper` hides the first |
| Render with real values, and then with masks | Built first, and it failed |
| **Guard each filter and operator that spells a value** | Chosen |

**The masks** stood in for such cells in up to two more renderings, with two spellings. A line that differed between those was an error. But a mask compares otherwise than its cell, so it could change the very line that it was to check. We patched `== none`, then `sort`, then `int`. Each time [a test found another way](bugs/template_still_prints_null.md), such as `min`, or `float` followed by `int`.

**The guards** leave each cell as it is, and need one rendering. Twelve filters make text, and each is wrapped. It gets a trap in the place of each such cell, since `join(attribute=…)` and `format` use only a part of what they are given. No comparison happens inside those calls, so a trap changes nothing else.

We had rejected guards because `~` has no hook. But MiniJinja's tokenizer and parser tell where its operands end, so a checking filter can be written after each, and a checking method before each slice. That interface is called unstable, so an upgrade of the library may need work here. Its new filters would need guards too.

**Cost.** A NULL is now refused where it would be spelt, even if that text reaches no file. Two common forms still work. `note | lower == "a"` is false, since the filter gives NULL. `weight | int > 0` takes NULL for 0, since a number that is only compared is never printed.

## A change of order alone

A subscription tells of cells that change, and a sort key need not be selected.

| Option | Why not |
|---|---|
| Render at each boundary | They come every 5 s, with or without a change |
| Follow the change feed | It needs the query's tables, through its views |
| Select the sort keys too | That changes `DISTINCT`, and misses a view's own order |
| Add each row's place as a column | Built first. In a subquery, SQLite renames columns and converts numbers |
| **The query as it is, and a companion with each row's place** | Chosen |

The companion is only a signal, and `--once` has none. If a text has U+FFFD, the companion also gives the texts' real bytes, from the same moment. A stream takes 64 queries and 256 KiB, so past half of either some companions are in another, which begins a moment earlier. An order that held only at the later moment would then never be taken back, since neither stream sees a change. So if the two streams begin with the same rows in different orders, the command renders again. `an_order_that_lasts_only_while_many_queries_subscribe_does_not_stay_in_the_file` shows it, through a proxy. With that many queries, one that is ordered by `random()` is rendered again for as long as other writes keep coming.

The price is that each result is sent twice, and that no companion is incremental. The node runs it again after each change of its tables, where before it did so only when the result had changed.

So a change now runs the query twice: once to notice it, and once to render. These are from the form that was built first, and the companion was not measured. They are the median milliseconds from a write to the new file, in two alternating runs of seven writes. The machine was busy, and the new command was a development build, so they give only the size of the cost.

| Rows | 0.6.0 | Now |
|---|---|---|
| 1,000 | 12, 14 | 14, 22 |
| 100,000 | 438, 627 | 903, 1,370 |

With each row's place known, the command could apply the changes to its last result, and save the second run. That has not been tried.
