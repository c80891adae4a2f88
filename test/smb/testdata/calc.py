"""Runs LibreOffice Calc and applies one command per line of standard input.

Usage: calc.py PROFILE_DIRECTORY. Each command is a JSON array, and each reply is a line of text.
"""
import contextlib
import json
import os
import subprocess
import sys
import time

import uno
from com.sun.star.beans import PropertyValue
from com.sun.star.connection import NoConnectException
from com.sun.star.lang import DisposedException

CONNECT_TIMEOUT_SECONDS = 120


def connect_desktop(connection):
    local_context = uno.getComponentContext()
    resolver = local_context.ServiceManager.createInstanceWithContext("com.sun.star.bridge.UnoUrlResolver", local_context)
    deadline = time.monotonic() + CONNECT_TIMEOUT_SECONDS
    while True:
        try:
            context = resolver.resolve(f"uno:{connection};urp;StarOffice.ComponentContext")
            return context.ServiceManager.createInstanceWithContext("com.sun.star.frame.Desktop", context)
        except NoConnectException:
            if time.monotonic() > deadline:
                raise
            time.sleep(0.2)


def serve_commands(desktop):
    hidden = (PropertyValue(Name="Hidden", Value=True),)
    document = None
    for line in sys.stdin:
        command, *arguments = json.loads(line)
        reply = "ok"
        if command == "create":
            document = desktop.loadComponentFromURL("private:factory/scalc", "_blank", 0, hidden)
            file_format = (PropertyValue(Name="FilterName", Value=arguments[1]),)
            document.storeAsURL(uno.systemPathToFileUrl(arguments[0]), file_format)
        elif command == "open":
            document = desktop.loadComponentFromURL(uno.systemPathToFileUrl(arguments[0]), "_blank", 0, hidden)
            reply = "failed" if document is None else "read-only" if document.isReadonly() else "writable"
        elif command == "set":
            document.Sheets[0].getCellRangeByName(arguments[0]).String = arguments[1]
        elif command == "get":
            reply = "|".join(document.Sheets[0].getCellRangeByName(cell).String for cell in arguments)
        elif command == "save":
            document.store()
        elif command == "close":
            document.close(True)
        else:
            raise ValueError(f"unknown command {command!r}")
        print(reply, flush=True)


def main():
    connection = f"pipe,name=leasefs-test-{os.getpid()}"
    profile = uno.systemPathToFileUrl(sys.argv[1])
    office = subprocess.Popen(
        ["soffice", "--headless", "--norestore", f"-env:UserInstallation={profile}", f"--accept={connection};urp;"],
        stdin=subprocess.DEVNULL, stdout=sys.stderr)
    desktop = connect_desktop(connection)
    try:
        serve_commands(desktop)
    finally:
        with contextlib.suppress(DisposedException):  # the process may exit before it replies
            desktop.terminate()
        if office.wait() != 0:
            sys.exit(f"soffice exited with status {office.returncode}")


main()
