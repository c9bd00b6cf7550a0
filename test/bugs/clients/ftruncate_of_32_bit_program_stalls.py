"""ftruncate(2) of a 32-bit x86 program with a dirty mapping stalls the file for seconds at all mounts.

The mount takes system call 93 for fchown, and so leaves the pages dirty. For an i386 program that number is ftruncate. The program
grows a mapped file while another mount rewrites its first byte. There is no fault. It needs gcc and CONFIG_IA32_EMULATION.
With --control the same program calls ftruncate64 (194).
"""
import os
import subprocess
import time

from clients_common import IS_CONTROL, report_check, require_condition, run_check, run_command

DURATION_SECONDS, MAX_WRITE_SECONDS = 20, 2
PROGRAM_SOURCE = r"""
static int call_kernel(int number, int first, int second, int third) {
    int result;
    __asm__ volatile("int $0x80" : "=a"(result) : "a"(number), "b"(first), "c"(second), "d"(third) : "memory");
    return result;
}
void _start(void) {
    int descriptor = call_kernel(5, (int)"log", 2, 0), mapping_arguments[] = {0, 1 << 24, 3, 1, descriptor, 0}, delay[] = {0, 5000000};
    volatile char *mapping = (char *)call_kernel(90, (int)mapping_arguments, 0, 0);
    for (int size = 100; call_kernel(TRUNCATE_NUMBER, descriptor, size, 0) == 0; size += 100) {
        mapping[size - 1] = 1;
        call_kernel(162, (int)delay, 0, 0);
    }
    call_kernel(1, 1, 0, 0);
}
"""


def check_truncation(simulation):
    program, directory = simulation.work_directory / "grow32", simulation.get_mount_path("vancouver")
    run_command("gcc", "-m32", "-static", "-nostdlib", "-fno-pic", "-fno-stack-protector", f"-DTRUNCATE_NUMBER={194 if IS_CONTROL else 93}",
                "-o", program, "-xc", "-", input=PROGRAM_SOURCE)
    (directory / "log").write_bytes(b"header")
    process, durations = subprocess.Popen([program], cwd=directory), []
    simulation.cleanup.callback(process.wait)
    simulation.cleanup.callback(process.kill)
    with open(directory.with_name("vancouver-2") / "log", "r+b", buffering=0) as file:
        deadline = time.monotonic() + DURATION_SECONDS
        while (start_time := time.monotonic()) < deadline:
            os.pwrite(file.fileno(), b"h", 0)
            durations.append(time.monotonic() - start_time)
            time.sleep(0.02)
    require_condition(process.poll() is None, f"the 32-bit program has ended with status {process.returncode}")
    slow_durations = [round(duration, 1) for duration in durations if duration > MAX_WRITE_SECONDS]
    report_check(not slow_durations, f"seconds of the writes above {MAX_WRITE_SECONDS} s, of {len(durations)}", slow_durations, [])


run_check(check_truncation, "--sites", "1", "--shards", "4", "--mounts-per-site", "2")
