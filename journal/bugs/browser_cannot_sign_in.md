# A browser could not sign in to the status page

**Found by** an independent test that followed other tests' leads, run by a model.

**How it showed.** With tokens set, Chromium showed the JSON of the 401 and never sent the password.

**Cause.** Two challenges shared one header, which Chromium cannot parse.

**Fix.** Each has its own header. The test that found it now passes with a real Chromium.

**Test.** `access::each_way_to_sign_in_has_a_header_of_its_own`. It fails on the release before.
