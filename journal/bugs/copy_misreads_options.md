# `COPY` misread some of its options

**Found by** an independent test of the PostgreSQL port and its clients, run by a model.

**How it showed.** `ENCODING 'UNICODE'` stored garbage. `NULL $$none$$` and `NULL None` matched other text than in PostgreSQL. `FORCE_NULL` overruled `FORCE_NOT_NULL`, and a misspelt column in either was ignored. A first value that began with U+FEFF lost it on the way out and back in.

**Cause.** Encodings were looked up by the web's labels, in which `unicode` is UTF-16. An option's value was only stripped of its quotes. `FORCE_NULL` took unquoted fields too, and no list of columns was checked.

**Fix.** PostgreSQL's names of encodings come first. Each character of those that are newly accepted was compared with PostgreSQL 15, and one of `EUC_JP` is corrected. Values are read as PostgreSQL reads words, numbers and strings. An unknown column or a repeated option is refused. `COPY TO` quotes or escapes a leading U+FEFF. A parameter of text that holds a NUL gets `22021`. `COPY` still takes `\000`, since it writes that for text that came in over HTTP.

**Test.** `options_mean_what_they_do_to_postgresql` and `a_first_value_that_begins_like_a_byte_order_mark_comes_back_whole` in `crates/meshrow/tests/postgres/copy.rs`, and `a_parameter_of_text_cannot_hold_a_nul` in `protocol.rs`.
