"""Helpers of the core tester's scripts."""
import ctypes, errno, struct, sys
from concurrent.futures import ProcessPoolExecutor


def start_fault_runner(simulation):
    """Return run_sim in a process that is forked now. A later child would flush the open files, by closing its copies of their descriptors."""
    pool = ProcessPoolExecutor(1)
    pool.submit(int).result()
    return lambda *arguments: pool.submit(simulation.run_sim, *arguments).result()


def get_outcome(function, *arguments):
    """Return the result of function, or the name of its errno."""
    try:
        return function(*arguments)
    except OSError as error:
        return errno.errorcode[error.errno]


def deny_open_tree():
    """Make open_tree(2) give EPERM in this process and its descendants, as it does without CAP_SYS_ADMIN."""
    load_number, jump_if_equal, return_action, open_tree_number, action_errno, action_allow = 0x20, 0x15, 0x06, 428, 0x50000, 0x7FFF0000
    instructions = [(load_number, 0, 0, 0), (jump_if_equal, 0, 1, open_tree_number), (return_action, 0, 0, action_errno | errno.EPERM), (return_action, 0, 0, action_allow)]
    program = ctypes.create_string_buffer(b"".join(struct.pack("HBBI", *instruction) for instruction in instructions))
    if ctypes.CDLL(None).prctl(22, ctypes.c_ulong(2), struct.pack("HP", len(instructions), ctypes.addressof(program))) != 0:  # PR_SET_SECCOMP, SECCOMP_MODE_FILTER
        print("prctl(PR_SET_SECCOMP) failed", file=sys.stderr)
        sys.exit(2)
