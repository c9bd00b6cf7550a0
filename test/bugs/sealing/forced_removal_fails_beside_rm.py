"""roamfs rm -rf fails with ENOENT for entries that another program removes meanwhile. --control runs rm -rf instead."""
from sealing_common import *

def check(simulation):
    first, second = simulation.get_mount_path("vancouver"), simulation.get_mount_path("tokyo")
    failures = []
    for trial in range(4):
        for directory in range(20):
            os.makedirs(f"{first}/t{trial}/d{directory}")
            for index in range(15):
                open(f"{first}/t{trial}/d{directory}/f{index}", "w").close()
    time.sleep(6)
    for trial in range(4):
        other = subprocess.Popen(["rm", "-rf", f"{second}/t{trial}"])
        time.sleep(2)  # Its takeover has begun.
        result = subprocess.run([*([] if IS_CONTROL else [PROGRAM]), "rm", "-rf", f"{first}/t{trial}"], capture_output=True, text=True)
        other.wait()
        if result.returncode != 0:
            failures.append(result.stderr.splitlines()[0])
    report_result("failed commands of 4", (len(failures), failures[:1]), (0, []))

run_script(check, "--sites", "2", "--shards", "4")
