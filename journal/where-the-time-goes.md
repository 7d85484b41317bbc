# Where the time goes

## The question

Where does the time of the main job go at its full size, before any of this release's speed work? The run is `tidelab bench field --jobs 3`: 2,000,000 shards on 40,000 real agents.
It needs 32 cores that do nothing else, and about 20 GB of memory. One such machine is the smallest set-up that can answer.
