"""open(2) of a 32-bit x86 program is checked against the mode from before another mount's chmod.

The mount takes system call 5 in /proc/TID/syscall for fstat. For an i386 program that number is open, so the mount makes the kernel
ignore the reply with the new mode, and the kernel's permission check uses the old one. It needs gcc and CONFIG_IA32_EMULATION.
With --control the same program calls openat (295).
"""
import os
import subprocess
import time

from leads_common import IS_CONTROL, SetupError, report_result, run_scenario, write_file

ROUND_COUNT, USER_ID = 10, 1234
PROGRAM_SOURCE = r"""
static int call_kernel(int number, int first, int second, int third) {
    int result;
    __asm__ volatile("int $0x80" : "=a"(result) : "a"(number), "b"(first), "c"(second), "d"(third) : "memory");
    return result;
}
void _start(void) {
    int result = USES_OPENAT ? call_kernel(295, -100, (int)"scene", 0) : call_kernel(5, (int)"scene", 0, 0);
    call_kernel(1, result < 0 ? -result : 0, 0, 0);
}
"""


def check_open_after_chmod(simulation):
    program = f"{simulation.directory}/open32"
    subprocess.run(["gcc", "-m32", "-static", "-nostdlib", "-fno-pic", "-fno-stack-protector", f"-DUSES_OPENAT={int(IS_CONTROL)}", "-o", program, "-xc", "-"],
                   input=PROGRAM_SOURCE, text=True, check=True)
    statuses = []
    for round_index in range(ROUND_COUNT):
        writer_directory, reader_directory = (f"{simulation.get_mount(name)}/round-{round_index}" for name in ("vancouver-1", "vancouver-2"))
        os.mkdir(writer_directory)
        write_file(f"{writer_directory}/scene", b"first")
        os.chmod(f"{writer_directory}/scene", 0o600)

        def run_program():
            return subprocess.run([program], cwd=reader_directory, user=USER_ID, group=USER_ID, extra_groups=[]).returncode

        time.sleep(1)
        if (status := run_program()) != 13:
            raise SetupError(f"open of a file with mode 0600 gave status {status}, expected EACCES")
        os.chmod(f"{writer_directory}/scene", 0o644)
        statuses.append(run_program())
    report_result(not any(statuses), "errno of open after another mount's chmod 0644 has returned", statuses, "0 in each round")


run_scenario(check_open_after_chmod, "--sites", 1, "--shards", 4, "--mounts-per-site", 2)
