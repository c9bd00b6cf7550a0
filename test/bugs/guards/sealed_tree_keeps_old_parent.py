#!/usr/bin/env python3
"""In a sealed tree, ".." of the top directory is the old parent after another mount's rename has returned (bug 410).

The kernel must ask for that directory's attributes first. With --control, the same mount renames it.
"""
import os

from guards_common import *


def test_parent(simulation):
    own, other = simulation.get_mount_point("vancouver-1"), simulation.start_mount("other", "vancouver")
    os.makedirs(f"{own}/old/tree")
    os.mkdir(f"{own}/new")
    simulation.run_roamfs("seal", f"{own}/old/tree", check=True)
    os.chdir(f"{own}/old/tree")
    mover = own if IS_CONTROL else other
    os.rename(f"{mover}/old/tree", f"{mover}/new/tree")
    names = os.listdir("..")
    report_result(names == ["tree"], "listing of the sealed tree's parent", names, ["tree"])


run_test(test_parent, "--sites", "1")
