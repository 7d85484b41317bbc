# An account for the service

## The problem

On Windows the service ran as LocalSystem, from wherever the volunteer had unpacked the program. Anyone who could write there could become the system, and
so could a kernel that found one flaw in the engine. Root's launchd daemon ran as root, and root's systemd unit could read every file.

The hard part is not the account. Commands and the agent talk only through the files of one folder, and two accounts must now share them.

## Which account

| Option | Verdict |
|---|---|
| Windows's LocalService | Anonymous on the network, which is good, but shared with other services, and it cannot log in to a proxy. |
| **A virtual account, `NT SERVICE\name`** | Chosen. It needs no password, and its identifier follows from its name, so the folder can be closed before the service exists. |
| systemd's `DynamicUser` | Its number may change between starts, and root's commands need one to act as. |
| `nobody` | Shared with whatever else uses it. |
| **A system account made at install** | Chosen for Linux and macOS. |

Microsoft's page on `SERVICE_REQUIRED_PRIVILEGES_INFO` says that a service keeps its default privileges unless it lists some. The defaults of service accounts include impersonation,
a known way up to the system. So the service lists the one privilege that cannot be removed.

## Sharing the folder

No other account can reach `/root` or an administrator's profile, so the folder moves at install. On Windows it goes under Program Files. ProgramData is the usual place, but any user may make a folder there first.

On Unix my first plan had root write a file and then `chown` it. But the atomic write follows links, so the service's account could have pointed `settings.toml` at any file of root's.
Root now takes on that account's identity for each read and write, which settles ownership and links together. A test plants such a link.

On Windows the person at an office machine must be able to pause it without an administrator. A rule that new files inherit would have opened the key too. So files are closed by default, and
settings and status are opened after each write. In the moment between, a reader is refused, and it retries as it already must for renames.

A socket or a named pipe for commands would avoid all this. It would also be a listening port to defend, and commands would fail while the agent is stopped.

## Starting at log-in

Without an administrator, Windows offers the `Run` key and scheduled tasks. The key is one registry value. Two traps came with it: a console program gets a window, so the entry starts
a second process with none; and the flag library refuses to run when Explorer is its parent, taking that for a double click.

## Not known

None of this has run on Windows or macOS. Wine runs the service, but enforces no access list.

## The losers' code

Commit 3b59861 runs the service as LocalSystem or root. The other accounts, the plan with `chown` and the socket for commands were never committed.
