# Where the main job's time goes, at full size

Status: current.

## The question

One machine cannot run the reference ocean's 400 ranks at any useful speed, and its packets are nearly free. So only 100 machines can say:
how far is a step from the hardware's limit, in which phase is the time lost, are the machines busy or waiting, and who is last?
The same run is made before and after each large change.
