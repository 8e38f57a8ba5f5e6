# A template opened a key file to its group

**Found by** an independent test, run by a model, on real processes.

**How it showed.** A file with an access list lost it. Its group could then read it, and the proxy could not.

**Cause.** Only the mode was copied, whose bits for the group are then the list's mask.

**Fix.** The draft gets the file's access list and security label before its mode, and loses a list that it has inherited.

**Test.** `commands::renderings::a_file_keeps_its_access_list_and_gets_none_from_its_folder`.
