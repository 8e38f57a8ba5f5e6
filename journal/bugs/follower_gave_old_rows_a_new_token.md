# A follower that went back gave its old rows a new token

**Found by** `followers_keep_the_promises_through_faults_of_their_own`, in one run.

**How it showed.** A follower had shown a write that was then lost with its member's disk. One read there still had that write, and its token passed a wait on members that lacked it.

**Cause.** A token must cover new rows before readers can see them, so the follower switched its token first and then its file. That is the wrong order when it goes back. A read that began between the two saw the old rows, and got the new token. Only reads that began earlier were refused. We found this by reading the code. The failed run fits it, but cannot be replayed.

**Fix.** Either order is wrong for some read, since each file can have writes that the other lacks. So no read that overlaps such a swap gets a token. A query that is under way as it begins fails with `not_ready`, as before, and later ones wait for its end. Our first fix refused those too, which `it_goes_back_and_says_so_once_it_is_rewound_or_the_fleet_gives_the_write_up` caught. A swap that takes no write back delays nothing.

**Test.** `a_read_gets_no_token_while_the_file_is_replaced_by_one_that_lacks_a_write`.
