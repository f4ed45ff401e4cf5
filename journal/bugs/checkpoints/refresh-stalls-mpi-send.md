# A refresh hung a program with an MPI send under way

- **Found by:** an independent tester of the clients.
- **How it showed:** Rank 0 sent 1 MB by `MPI_Bsend` and refreshed its tile. Rank 1 never got the message, and never came.
- **Cause:** Only collective calls and steps kept MPI moving.
- **Fix:** Waits for a word or a lock do so too.
- **Test:** `Relaunch.test_a_rank_that_waits_in_a_step_lets_its_buffered_send_go_on`.
- **Cost:** One more wake-up in a wait of over 20 ms.
