"""An analyst signs in to the web page at a gateway. Browsers heed a cookie's path and not its port, so the cookie must have
a path that another server on that host cannot guess."""
from http.cookies import SimpleCookie

from harness.accounts import analyst
from harness.nodes import new_pool
from harness.script import need, verdict


def path_of_new_cookie() -> str:
    link = analyst.connect()
    link.request("POST", "/api/v1/session", headers={"Authorization": "Bearer " + analyst.token(), "Tidepool-Page": "yes"})
    cookie = SimpleCookie(need(link.getresponse().getheader("Set-Cookie"), "the pool set no cookie"))
    return cookie["tidepool_session"]["path"] or "/api/v1"


new_pool(["c1"])
path = path_of_new_cookie()
verdict(not "/api/v1/".startswith(path), f"the cookie goes to {path} on every port of the host")
