# Files that can be read in two ways

**Problem.** `import` took a file's layout as proof of what wrote it. An independent test, run by a model, showed two wrong results with exit status 0. JSON with one compact row to a line had its lists stored as blobs, since our own export looks the same. A file from `COPY` had `\N` stored as text. A third was known: a guarded formula kept its `'` once the line endings had been converted. Each earlier fix had added one more sign to look for.

**The rule now.** A layout can raise a doubt, and never settles one. Only the user's word, `--written-by`, or a mark that nothing else writes settles it. A file with no doubtful value needs neither.

| Case | Options | Choice |
|---|---|---|
| Blobs in JSON | Print them as tagged objects, which breaks every reader of `--format json`. Always need a flag, which breaks the documented round trip. Mark the export | The mark is a space and a tab before the last `]`. It is still plain JSON. An unmarked file in the old layout is refused only if a value has two readings |
| A reformatted export | 0.5.0 took any list of eight or more bytes that was valid binary JSON as proof for its whole column. `[123,0,1,2,0,1,2,0]` is such a list | It is a doubt. That also ended a pass over the values |
| `COPY`'s escapes | Refuse every backslash, which refuses Windows paths. Read escapes between tabs, which corrupts them | Refuse if every backslash is one that `COPY` or MySQL writes. Commas and semicolons also need a `\N`, or else a `\\` or an escaped delimiter in a file with no quoted field. With `\N` alone as the sign, blobs and paths from `COPY` were stored with their backslashes doubled. A tab file whose only backslash is in `C:\temp` is refused, since it has two readings |
| A guarded formula in quotes | The CR LF mark of 0.5.0 fails towards a wrong value when it is lost | It is deleted, and the field is always refused. A sound `raw-csv` export with such text now needs the flag |
| `1200.0` for an integer | Take any whole real | Not `1.000` in CSV, whose point may separate thousands. Not `1.23457E+15` either, which a spreadsheet has rounded |

**Wrong guess.** We expected dumps to need a mark for each view's meaning. Conversion is idempotent, so a view that would change is one that was never converted, and its text shows that.

**What stays undecidable.** A file from `COPY` with no backslash at all is also a tab-separated file. It is read as that, so an empty field is NULL, as the manual says. `--written-by copy` makes it empty text. Likewise a file with commas whose only escapes are such as `\n` and `\t` is read as CSV, since `C:\new` is the likelier meaning.

## The rules for values

A value is stored as it is written, unless its column would change it. If that changes its meaning, as from `007` to 7, or from 2⁵³ + 1 to the nearest real, the import needs `--convert`. So does a value that can be read in two ways, such as `"Hello"` between tabs, whose quotes may be part of it.

With `--replace`, the import is refused if the table has one of the file's keys under another reading, such as the text `'7'` for the number `7`. Write the key as `raw-csv` prints it to overwrite that row, or pass `--convert` to add another.

The output of `meshrow query --format json` imports back with every value and its type, by a mark of white space before its last `]`. If you reformat the file, pass `--written-by query`. Text that is not UTF-8 is printed by its bytes, as `{"text_not_utf8":[255]}`. Only a [dump](../docs/using/import.md#dump) keeps a blob in a JSON column that is not SQLite's binary JSON.

CSV has no types, so `import` goes by how `raw-csv` spells them:

| In the file | Is read as |
|---|---|
| `7`, or `"7"` | A number, or text, in a column that takes both |
| `\x00ff` | A blob. In a `TEXT` column it needs `--convert`, since it may be text |
| `\xff::text` | Text that is not UTF-8, by its bytes |
| `""` in a column of numbers | Empty text, with a note, if `raw-csv` could have printed the whole file. Otherwise, or with `--convert`, NULL |
| Other text in a column of numbers | An error. Use JSON or a [dump](../docs/using/import.md#dump) for such a table |

`--format csv` is for spreadsheets. It puts a `'` before a formula. `import` cannot tell whether such a `'` belongs to the value, so it refuses the file. Export `raw-csv` instead.

A file may have a generated column if its values are those that the table generates.
