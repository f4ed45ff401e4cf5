#pragma once

#include <cstdint>

namespace fdsm {

/// What a node has done since it started, each with the line that explains it to users.
#define FDSM_COUNTERS(X)                                                                           \
  X(demand_faults, "Faults for which a thread waited on another node")                             \
  X(local_faults, "Faults that needed no other node")                                              \
  X(pages_fetched, "Copies and grants received")                                                   \
  X(upgrades, "Owned pages made writable after invalidating other nodes")                          \
  X(prefetches, "Pages asked for ahead of use")                                                    \
  X(wait_ns, "Nanoseconds from faults to their pages, summed")                                     \
  X(requests, "Requests of this node that were answered")                                          \
  X(hops, "Hops that those requests took, summed")                                                 \
  X(most_hops, "The most hops that one took")                                                      \
  X(grantors_asked, "Requests sent straight to a shard's usual grantor")                           \
  X(handoffs, "Pages granted to other nodes")                                                      \
  X(copies_served, "Copies sent as the owner")                                                     \
  X(pages_pushed, "Copies sent in groups, as readers' plans asked")                                \
  X(imports, "Runs of pages that ranks were left to get from their writers")                       \
  X(pages_imported, "Pages that ranks got that way, without their nodes")                          \
  X(strips_unforeseen, "Times that a strip was left to the nodes: it was loaded off its plan")     \
  X(strips_late, "Such times when it had not come in time")                                        \
  X(strips_overwritten, "Such times when it was rewritten before its reader was done")             \
  X(strips_refused, "Such times when its owner had no rank to send it")                            \
  X(strips_disturbed, "Such times when its reader's node needed it, or was reset")                 \
  X(strips_without_room, "Such times when there was no room for another import")                   \
  X(pulls_hastened, "Groups that a program needed before their time")                              \
  X(reads_in_passing, "Explicit reads answered by an owner without a copy")                        \
  X(bundles_combined, "Bundles of operations sent on as a delegate")                               \
  X(copies_relayed, "Copies sent on an owner's behalf")                                            \
  X(relays_within_machines, "Copies left to a reader on the requester's machine")                  \
  X(copies_reclaimed, "Copies that outlasted a reset")                                             \
  X(pages_adopted, "Pages taken over after a restore, ahead of a rank's faults")                   \
  X(pages_regained, "Pages owned again after a reset, with the bytes that were here")              \
  X(grants_without_bytes, "Pages granted to nodes that had their bytes")                           \
  X(invalidations, "Invalidations sent")                                                           \
  X(machines_invalidated, "Those of them that a delegate sent for a whole machine")                \
  X(operations_shipped, "Writes and atomics sent to an owner")                                     \
  X(operations_repeated, "Bundles answered from a receipt after a reset")                          \
  X(versions_lent, "Page versions let out before they were saved")                                 \
  X(firm_reads, "Reads and acknowledgements answered with a saved version while ranks went on")    \
  X(keepers_homed, "Replacements that brought a seat to the group that should have it")            \
  X(spares_suspected, "Times that a keeper missed a host which has no rank of the running job")    \
  X(keepers_spread, "Resets begun to put a shard's keepers further apart")                         \
  X(debts_excused, "Versions that a checkpoint skipped for another node's later one")              \
  X(versions_written_off, "Dirty pages and debts of an ended attempt that a restore left unsaved") \
  X(saves, "Page versions saved")                                                                  \
  X(pages_in_extents, "Page versions packed straight from the block, in runs")                     \
  X(pages_in_private_runs, "Pages now that share one record with their neighbours")                \
  X(runs_dissolved, "Such records that were split into their pages")                               \
  X(blank_pages_taken, "Never-written pages taken by the extent, ahead of a rank's stores")        \
  X(early_saves, "Page versions packed ahead of their checkpoint")                                 \
  X(early_saves_wasted, "Pages that changed again between an early save and its checkpoint")       \
  X(bulk_waits, "Times that background saves waited for a lull in other messages")                 \
  X(saves_hedged, "Saves also sent to the other keepers")                                          \
  X(saves_kept, "Page versions stored as a keeper")                                                \
  X(saves_refused, "Saves refused from a fenced generation")                                       \
  X(pages_loaded, "Pages read back from keepers")                                                  \
  X(pages_mended, "Versions copied to restore three copies")                                       \
  X(pages_dropped, "Pages dropped to stay within the memory limit")                                \
  X(resets, "Resets completed as the steward")                                                     \
  X(cold_resets, "Those of them that needed all five keepers")                                     \
  X(replacements, "Those of them that replaced a keeper")                                          \
  X(writers_seated, "Replacements that gave an empty shard's first writer a seat")                 \
  X(joint_resets, "Those of them that took up a replacement cut short")                            \
  X(resets_skipped, "Restores that needed no reset of a shard, as its steward")                    \
  X(recalls, "Tenancies given up for a reset")                                                     \
  X(recalls_postponed, "Those of them that waited for their turn, behind other shards' pages")     \
  X(lists_sent, "Lists of shards sent as a keeper, to readers that do not register")               \
  X(listed_recalls, "Tenancies given up because their shards left such a list")                    \
  X(rests, "Idle shards whose leases this node let run out")                                       \
  X(wakings, "Those of them that were needed again")                                               \
  X(lapses, "Leases that ran out")                                                                 \
  X(evictions, "Silent readers dropped from copy sets")                                            \
  X(writers_barred, "Registrations put off from nodes that keep causing resets")                   \
  X(fences, "Processes fenced")                                                                    \
  X(locks_broken, "Locks that its processes have taken from dead holders")                         \
  X(steps_chosen, "Steps that were chosen for a checkpoint of fdsm_step")                          \
  X(memory_checkpoints, "Those of them that were taken in memory")                                 \
  X(memory_refusals, "Those that were meant to be, and were synced instead")                       \
  X(memory_skips, "Those that were left out, since the last was still being sent")                 \
  X(memory_misses, "Listings for them that had missed a changed page")                             \
  X(memory_pages, "Pages packed for memory checkpoints")                                           \
  X(memory_strays, "Those of them that had to be fetched first")                                   \
  X(memory_closings, "Memory checkpoints that protected pages, since other threads might store")   \
  X(memory_pages_restored, "Pages that restores have taken from memory checkpoints")               \
  X(cuts_repeated, "Checkpoints that were cut again, since a section had just begun")              \
  X(barriers, "Barriers passed")                                                                   \
  X(board_meetings, "Those of them that ranks held among themselves, counted for each rank")       \
  X(roll_calls, "Times that the nodes took over a meeting which ranks had begun by TCP")           \
  X(meetings_recovered, "Such meetings that all had come to, for each rank that asked")            \
  X(meetings_reshaped, "Changes of who tells whom at a meeting, on trial or for good")             \
  X(messages_sent, "Messages to other nodes")                                                      \
  X(pages_in_runs, "Pages named by messages that came as runs")                                    \
  X(messages_put_off, "Messages left for a later turn, behind runs")                               \
  X(registration_messages, "Registrations, subscriptions and their answers sent")                  \
  X(batches_sent, "Batches to other nodes")                                                        \
  X(heartbeats_sent, "Those of them that carried no message")                                      \
  X(leases_shared, "Times that a tenancy came under the lease that most of them share")            \
  X(kept_shards_looked_at, "Times that the node looked whether a kept shard needs a reset")        \
  X(tenancies_looked_at, "Times that it looked at a single tenancy's lease")                       \
  X(leases_prolonged, "Leases that a pulse prolonged, with no heartbeat")                          \
  X(links_roused, "Quiet links whose heartbeats went again, because one end missed a pulse")       \
  X(heartbeats_enclosed, "Heartbeats that went inside a batch to another node")                    \
  X(messages_enclosed, "Messages that went so")                                                    \
  X(deputies_asked, "Questions to the deputies of nodes that were missed")                         \
  X(deputies_unheard, "Peers now whose deputies have never answered, as when UDP is blocked")      \
  X(nodes_vouched_for, "Answers that a missed node was only held up")                              \
  X(probes_withheld, "Races, questions and dials that a late machine was spared")                  \
  X(hosts_waited_for, "Times that a rank's node was waited for beyond its lease")                  \
  X(urges, "Times that a late request from outside the job told a keeper not to wait")             \
  X(races, "Times that several ways to a node were tried at once")                                 \
  X(batches_relayed, "Batches passed on between nodes that cannot reach each other")               \
  X(batches_as_gateway, "Batches passed on between this machine and another")                      \
  X(messages_resent, "Messages sent again for want of an acknowledgement")                         \
  X(messages_refused, "Messages that were late or made no sense")                                  \
  X(resident_pages, "Pages in memory now")                                                         \
  X(dirty_pages, "Pages with unsaved stores now")                                                  \
  X(debts, "Versions that this node has yet to save now")                                          \
  X(snapshots, "Memory, in pages, that now holds the last checkpoint's bytes")                     \
  X(memory_held, "Memory, in pages, that now holds memory checkpoints")                            \
  X(tenancies, "Shards in use now")

struct Counters {
#define FDSM_DECLARE(name, help) std::uint64_t name = 0;
  FDSM_COUNTERS(FDSM_DECLARE)
#undef FDSM_DECLARE
};

}  // namespace fdsm
