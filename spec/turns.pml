/* Writers that the steward lines up (src/coherence/usher.h): every request is answered, after few hops.
 *
 * Node 0 is the steward, node 1 the door of all others, and each node has one request at a time. Messages overtake each other. Any node may
 * learn of any past owner at any time. The model is freer than the code: a request may follow any leader, the
 * owner serves its queue in any order, and the steward forgets the line whenever it likes. A request that has been
 * by the steward may go back to it once, as after a long chase. A follower also stands for a load.
 *
 * NODES, and REQUESTS in all. Each NO_ switch removes one rule. */

#define STEWARD 0
#define DOOR 1
#define LAST_EPOCH (REQUESTS + 1)

mtype = { idle, travelling, parked, queued, granted };

typedef Request { mtype state = idle; byte at; byte epoch; byte hops; bool via_steward; bool returned };
typedef Leader { byte writer; byte epoch; bool answered };

Request request[NODES];
byte known[NODES];            /* The highest epoch that each node has heard of. */
byte owner_in[LAST_EPOCH + 1];
byte epoch = 1;               /* The steward has given the page to node 1. */
bool arrived = true;
Leader line[NODES];
byte leaders;
Leader at_door;               /* None while its epoch is zero. */
byte last_turn[NODES];
byte asked;
hidden byte i;

#define OWNS(node) (arrived && owner_in[epoch] == node)

inline send(n, to, with) {
  request[n].state = travelling;
  request[n].at = to;
  request[n].epoch = with;
  request[n].hops++;
  assert(request[n].hops <= 3 * LAST_EPOCH + 6)
}

inline forget_first() {
  skip;
  for (i : 1 .. leaders - 1) { line[i - 1].writer = line[i].writer; line[i - 1].epoch = line[i].epoch;
                               line[i - 1].answered = line[i].answered }
  leaders--;
  line[leaders].writer = 0;
  line[leaders].epoch = 0;
  line[leaders].answered = false
}

inline record(n) {
  line[leaders].writer = n;
  line[leaders].epoch = (last_turn[n] > known[STEWARD] -> last_turn[n] : known[STEWARD]);
  leaders++
}

inline wait_behind(n, k) {
#ifdef NO_EPOCH_OF_THE_LEADER
  send(n, line[k].writer, known[STEWARD])
#else
  send(n, line[k].writer, line[k].epoch)
#endif
}

#ifdef NO_LINING_UP_ONCE
#define LEADS_ALREADY(k) false
#else
#define LEADS_ALREADY(k) (!line[k].answered)
#endif

inline join(n) {
  if
  :: leaders > 0 && (request[n].hops <= 2 || request[n].returned) ->
     select (k : 0 .. leaders - 1);
     request[n].via_steward = request[n].returned;
     wait_behind(n, k)
  :: request[n].via_steward = true;
     if
     :: leaders > 0 -> wait_behind(n, leaders - 1)
     :: else -> send(n, owner_in[known[STEWARD]], known[STEWARD])
     fi;
     record(n)
  fi
}

inline line_up(n) {
  k = 0;
  do
  :: k < leaders && line[k].writer == n && LEADS_ALREADY(k) ->
     send(n, owner_in[known[STEWARD]], known[STEWARD]); break
  :: k < leaders && line[k].writer == n && !LEADS_ALREADY(k) -> forget_first(); k = (k > 0 -> k - 1 : 0)
  :: k < leaders && line[k].writer != n -> k++
  :: else -> join(n); break
  od;
  k = 0
}

inline gather(n) {
  if
  :: at_door.epoch != 0 && at_door.writer != n ->
     send(n, at_door.writer, at_door.epoch)
  :: at_door.writer = n;
     at_door.epoch = last_turn[n];
     request[n].via_steward = true;
     send(n, STEWARD, 0)
  fi
}

inline receive(n) {
  here = request[n].at;
  if
  :: OWNS(here) -> request[n].state = queued; request[n].at = 0; request[n].epoch = 0; request[n].hops = 0
  :: !OWNS(here) && known[here] <= request[n].epoch -> request[n].state = parked
  :: else ->
     if
     :: here == STEWARD && request[n].epoch == 0 -> line_up(n)
     :: here == DOOR && request[n].epoch == 0 -> gather(n)
     :: else ->
        if
        :: !request[n].via_steward && here != STEWARD -> request[n].via_steward = true; send(n, STEWARD, 0)
        :: request[n].via_steward && !request[n].returned -> request[n].returned = true; send(n, STEWARD, 0)
        :: send(n, owner_in[known[here]], known[here])
        fi
     fi
  fi;
  here = 0
}

active [NODES] proctype node() {
  byte k, here;
  do
  :: atomic { request[_pid].state == idle && !OWNS(_pid) && asked < REQUESTS && owner_in[1] == 1 ->
       asked++;
       if
       :: request[_pid].via_steward = true; send(_pid, STEWARD, 0)
       :: _pid != STEWARD -> send(_pid, DOOR, 0)
       fi }
  :: atomic { request[_pid].state == travelling -> receive(_pid) }
  :: d_step { request[_pid].state == queued && arrived ->
       known[owner_in[epoch]] = epoch + 1;
       last_turn[owner_in[epoch]] = epoch + 1;
       epoch++;
       owner_in[epoch] = _pid;
       arrived = false;
       request[_pid].state = granted }
  :: d_step { request[_pid].state == granted ->
       arrived = true;
       known[_pid] = epoch;
       request[_pid].state = idle;
       request[_pid].via_steward = false;
       request[_pid].returned = false;
       for (i : 0 .. NODES - 1) {
         line[i].answered = line[i].answered || (i < leaders && line[i].writer == _pid);
         if
         :: request[i].state == parked && request[i].at == _pid ->
            request[i].state = queued; request[i].at = 0; request[i].epoch = 0; request[i].hops = 0
         :: else
         fi
       }
       skip }
  :: d_step { known[_pid] < epoch && owner_in[known[_pid] + 1] != _pid && owner_in[1] == 1 -> known[_pid]++ }
  :: atomic { _pid == STEWARD && leaders > 0 -> do :: leaders > 0 -> forget_first() :: else -> break od }
#ifdef NO_WHOLE_LINE
  :: atomic { _pid == STEWARD && leaders > 0 -> forget_first() }
#else
  :: atomic { _pid == STEWARD && leaders > 0 && line[0].answered -> forget_first() }
#endif
  od
}

init {
  d_step { owner_in[1] = 1; known[STEWARD] = 1; known[1] = 1 }
  timeout;
  for (i : 0 .. NODES - 1) { assert(request[i].state == idle) }
}
