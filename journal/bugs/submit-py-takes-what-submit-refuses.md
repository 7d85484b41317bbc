# The Python example took job files that `submit` refuses

**Found by** a tester, a model.

**How it showed.** With `memory = ""` or `timeout = ""` the job got the default. Keys of the API, such as `priority`, passed as keys of a job file.

**Cause.** The example sent the file as it was. The API has more keys, and takes an empty value for none.

**Fix.** The example refuses both.

**Since 0.8.0** [a package](../python-package.md) that runs the command has replaced the script, so its test is gone too.
