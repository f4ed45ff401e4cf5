# Repeats go by the peer's progress

Status: current.

**Problem.** TCP loses nothing while a connection lasts, so nearly every message that is late only stands in a queue. A repeat by the clock lengthens that queue. Loads [collapsed](bugs/protocol/resume-floods-disk.md) once a window took over a sixth of a lease.

**Decision.** `Repeat` judges the oldest unanswered message to one peer.

| evidence | what is repeated |
| --- | --- |
| The peer has answered a later one, or cannot keep while another can | All that are older |
| It is answering older ones | Nothing |
| It has answered nothing for a pause | Four, and the pause doubles, up to two thirds of a lease |
| A repeat was answered in its place | Two more, until it answers itself |

`Reminders` applies it to a word that goes out in each period. A prompt peer gets that as before, so no timer's order changes in a healthy cluster.

**Options that lost.**

| option | why |
| --- | --- |
| A patience of twice the longest recent wait | The prototype read 2.4 times the pages. A first window knows no wait |
| Only merging at the keeper | A repeat goes to the next keeper, which reads the page too |
| Repeating all after a silence | A slow disk answers in lumps of 256, with silences between |
| Crediting only the last keeper that a load had left | With one disk hung and a third of the answers lost, a page waited 9 s |

**Still by the clock.** A reset's reminders also show that its steward lives, so fewer would bring rival resets. A dump of a running job repeats its fetches, which keepers now merge. A memory checkpoint's pieces go again up to three times before their holder is given up.
