# Where the time goes

The question for separate machines: on one 32-core machine, 1,000 processes keep three quarters of the cores busy, so a job's wait for the protocol cannot be told from its wait for a core. With cores to spare and real disks, how far is the main job from its limit, what are the slowest jobs waiting for, and what fails first when the rate and the skew rise?
