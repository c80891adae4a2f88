"""The console refuses the restore of a version if the file has changed since the page was loaded (docs/console.md).

After the history of a file has been loaded, another office saves or creates another file that the restore also replaces.
With --control it saves the file itself. A reloaded page must restore.
"""

import html
import http.cookiejar
import re
import urllib.parse
import urllib.request

from harness.checks import IS_CONTROL
from harness.cluster import run_scenario
from harness.files import read_file
from harness.processes import run_shell, try_call_as


CASES = (  # the file to restore, its other member, and the file that is saved later
    ("roads.shp", "roads.dbf", "roads.dbf"),
    ("site.db", "site.db", "site.db-wal"),
    ("city.gdb/a1.gdbtable", "city.gdb/a2.gdbtable", "city.gdb/a3.gdbtable"),
    ("town.gdb/index/a1.gdbtable", "town.gdb/a2.gdbtable", "town.gdb/a2.gdbtable"),
)


def check_restore(cluster):
    def request_page(path, form=None):
        url = cluster.get_office_status(0)["console_url"].rstrip("/") + path
        return opener.open(url, form and urllib.parse.urlencode(form).encode()).read().decode()

    def load_form(name):
        page = request_page(f"/history?path=/{name}").partition('action="/history"')[2]
        fields = re.findall(r'type="hidden" name="(\w+)" value="([^"]*)"', page) + re.findall(r'<button name="(\w+)" value="([^"]*)"', page)[-1:]
        return {field: html.unescape(value) for field, value in fields}

    def submit_form(form):
        print(re.findall(r'<p class="(?:error|notice)"[^>]*>([^<]*)', request_page("/history", form)))
        cluster.wait_committed()

    run_shell("mkdir -p city.gdb town.gdb/index", cluster.get_mount(0))
    for version in "12":
        run_shell("; ".join(f"echo {version} > {name}" for case in CASES for name in sorted(set(case[:2]))), cluster.get_mount(0))
        cluster.wait_committed()
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}), urllib.request.HTTPCookieProcessor(http.cookiejar.CookieJar()))
    request_page("/login", {"password": cluster.get_status()["console_password"]})
    violations = []
    for name, _, later_name in CASES:
        later_name, form = name if IS_CONTROL else later_name, load_form(name)
        run_shell(f"echo later save > {later_name}", cluster.get_mount(1))
        cluster.wait_committed()
        submit_form(form)
        if try_call_as(0, read_file, cluster.get_path(1, later_name)) != b"later save\n":
            violations.append(f"the restore of {name} has reverted a save of {later_name} that was made after the page was loaded")
        submit_form(load_form(name))
        if read_file(cluster.get_path(0, name)) != b"1\n":
            violations.append(f"a reloaded page has not restored {name}")
    return violations


run_scenario(check_restore)
