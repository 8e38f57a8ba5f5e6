# A follower showed the token in its URL

**Found by** an independent test, run by a model.

**How it showed.** With the token as the password of a `--follow` URL, the log and status had it.

**Cause.** The URL was printed as it was given.

**Fix.** Such a URL is refused at the start, and not repeated.

**Test.** `a_url_with_a_password_is_refused_and_not_repeated`.
