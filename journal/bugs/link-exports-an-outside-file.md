# A link puts a file from elsewhere into an export

**Found by** a model, in a review.

**How it shows.** An input folder, such as one that a colleague has sent, holds a link to a private file. That file goes to volunteers and into the export, though the job file does not name it. A `.cpg` or `.prj` beside a flood study's file did the same.

**Fix.** Such a link is refused unless it ends inside the same folder. A study's companion file may also lie beside the target of its main file. The Python client has the same rule. A path that a job file or a study file names itself may still be a link, since its author chose it. A hard link cannot be told from a file.

**Cost.** A folder that is made of links into a store must be copied first, which changes no hash.

**Test.** `TestALinkMayNotLeadOutOfItsFolder`, in `inputs`, and `TestACompanionMayNotBeALinkToElsewhere`, in `models/flood/study`.
