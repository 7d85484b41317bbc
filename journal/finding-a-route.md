# Finding a way to the pool

## The problem

An agent saved `HTTPS_PROXY` when it joined, and used it for ever. A laptop that joined at the office was offline at home, and one that joined at home was offline at the office.
Office desktops have no such variable: they have a PAC file, and a proxy that wants NTLM.

## Choosing the way

| Option | Verdict |
|---|---|
| Follow the system's settings, as a browser does | A service cannot see the user's settings, and a fixed proxy is still wrong at home. |
| Tell which network this is, and remember a way for each | Needs code for each system, and a VPN changes the answer without changing the network. |
| Try each way in turn | Firewalls drop packets in silence, so each wrong way costs a whole time-out. |
| **Race them, each with a second's head start** | Chosen. A silent way costs a second, once in ten minutes, and a refusing one nothing. |

The race ends with the TLS handshake and not with the connection. Otherwise a hotel's portal, which answers at once, would always win. Since the pool's pin decides, no source of proxies needs to be trusted.
The price is that a volunteer's proxy is a preference, and does not hide the machine.

## PAC files

A PAC file is JavaScript. Windows runs it for us. Elsewhere it would take an interpreter in every agent, running a script from the local network in the process that holds the key, with
a dozen helper functions of our own. But a race needs only candidates, so the agent reads the proxies' names out of the text and tries them all, the last first.
That misses a name that the script computes, and `--proxy` covers that. I did not build the interpreter, and have no count of how common such scripts are.

## NTLM

Go's transport cannot log in to a proxy in several rounds on one connection, so the agent sends `CONNECT` itself. It first sends no password, because Basic would show the domain password that NTLM hides.
That was not enough: at home, anyone who answers at the proxy's name can ask for Basic. At first the manual only warned of it. Remembering each proxy's strongest scheme would need a stored
state, and would not cover a first contact. So a name with a domain never goes by Basic, unless TLS has proved the proxy. A proxy that knows only Basic still works with a plain name.

The first test used squid's `ntlm_fake_auth`, whose challenge the NTLM library rejected as malformed. Samba's `ntlm_auth` takes a fixed password without a domain. It accepts our log-in and refuses a wrong password, which the fake could not have shown.

## The losers' code

Commit 3b59861 keeps one proxy for ever, and 82d4c92 has the test with `ntlm_fake_auth`. The table's other three options were never committed.

## Logins, and calling WinHTTP ourselves

The rule against sending a domain's password by Basic knew only `DOMAIN\name`, and only one of four ways out. `name@domain`, SOCKS, a PAC file's own address and the proxy before an office's cache all sent it. One check now stands before each.

Windows searches the network for a proxy by default, and we logged in to whatever it found. So anyone in a café could collect an NTLM response to crack or relay. A discovered proxy is still tried, but gets no login.
An office that has only discovery and wants a login must now name its proxy. Trusting discovery on a domain's network alone would spare them that, but I could not have tested it.

go-ieproxy hid the machine's proxy while the account's search was on, and kept only a PAC file's first proxy. It is in 9ee8d5f. Three calls to WinHTTP replace it (1559545), and tell Windows not to log in to a PAC file's server that it has discovered.

## What is tested

The tests use tinyproxy, and squid with Samba's NTLM. They do not cover the account's login on Windows, its search for a proxy, or a real desktop's settings.
