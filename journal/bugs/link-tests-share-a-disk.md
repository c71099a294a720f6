# Three tests of slow links saturated the disk together

`test_two_lossy_racks_lose_nothing_when_the_others_have_room` lost ticks of the busiest dump twice in one day. Both reports showed the machine stalled on its disk for 60 to 90% of each second, from the alert on.
The three tests of that file start within seconds of each other, and each writes 200 MB/s. So two racks lost 15% of their packets while every disk was slow too.

With its directory in memory, the test passed 12 of 12 times, four at a time. The three now share one worker, and so run in turn. No limit or workload has changed.
We did not move them to memory for good, because they would need 5 GB of `/dev/shm` each.
