# Where the time goes

**The question for a borrowed machine.** At full size, which role holds the main job back on a calm day, in a cold start and at twice the load? A smaller run cannot tell, since standing work and cold caches weigh differently there.
One machine of 32 cores that runs nothing else answers it.
